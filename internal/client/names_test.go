package client

import "testing"

func TestANameInAnotherEncodingIsRefused(t *testing.T) {
	for _, name := range []string{"ni\xf1os", "minors\x00\x00", "m\x00i\x00", "\uFEFFminors", "ni\uFFFDos"} {
		if CheckName(name) == nil {
			t.Errorf("%q is taken", name)
		}
	}
}

func TestOrdinaryNamesAreTaken(t *testing.T) {
	for _, name := range []string{
		"", "minors", " minors\r\n", "niños", "côte d'ivoire", "US (west)", "(none)", "<unknown>", "/users/[id]", "Ranker.score(User)", "1234", "12e34", "1699999999.123",
		"10.0.0.0", "[2001:db8::1]:443", "{6f9619ff-8b86-d011-b42d-00c04fc964ff}", "jane.Doe@abc.de", "b", "17.0",
		"[18-24]", "[18, 25)", "'90s", "shop.Ranker@2", "[GET] /home", "[locale]/feed",
	} {
		if CheckName(name) != nil {
			t.Errorf("%q is refused", name)
		}
	}
}
