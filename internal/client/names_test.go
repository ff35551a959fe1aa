package client

import "testing"

func TestANameThatIsAPrintedValueIsRefused(t *testing.T) {
	for _, printed := range []string{
		`[minors]`, ` [1234]`, `['minors']`, `[b'minors']`, `["minors"]`, `"minors"`, `'minors'`, `b'minors'`, `('minors',)`, `(1234,)`, `{'minors'}`, `{"id":1}`,
		`Optional[minors]`, `OptionalLong[7]`, `Some(minors)`, `tensor([1234])`, `np.str_('minors')`, `[object Object]`, `[B@1b6d3586`,
		`com.shop.User@1b6d3586`, `<shop.User object at 0x7f00>`,
	} {
		if CheckName(printed) == nil || CheckUser(printed) == nil {
			t.Errorf("%s is taken", printed)
		}
	}
	for _, id := range []string{"1234.0", "-7.00", "1.2345678E7", "1e+16", "1.234567e+06"} {
		if CheckUser(id) == nil {
			t.Errorf("the user %s is taken", id)
		}
	}
	for _, name := range []string{"ni\xf1os", "minors\x00\x00", "m\x00i\x00", "\uFEFFminors", "ni\uFFFDos"} {
		if CheckName(name) == nil || CheckUser(name) != nil {
			t.Errorf("%q gives %v as a name, and %v as a user", name, CheckName(name), CheckUser(name))
		}
	}
}

func TestOrdinaryNamesAreTaken(t *testing.T) {
	for _, name := range []string{
		"", "minors", " minors\r\n", "niños", "côte d'ivoire", "US (west)", "(none)", "<unknown>", "/users/[id]", "Ranker.score(User)", "1234", "12e34", "1699999999.123",
		"10.0.0.0", "[2001:db8::1]:443", "{6f9619ff-8b86-d011-b42d-00c04fc964ff}", "jane.Doe@abc.de", "b",
	} {
		if CheckName(name) != nil || CheckUser(name) != nil {
			t.Errorf("%q is refused", name)
		}
	}
	if err := CheckName("17.0"); err != nil {
		t.Errorf("a version, as a segment, gives %v", err)
	}
}
