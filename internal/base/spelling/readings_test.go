package spelling

import "testing"

func TestAWholeNumberIsItsDigitsHoweverItIsWritten(t *testing.T) {
	for want, forms := range map[string][]string{
		"1234":     {"1234", " 1234", "1234\r\n", "1234.0", " 1234.00\n", "1234.", "1.234E3", "1.234000e+03"},
		"-7":       {"-7.0"},
		"12000000": {"1.2E7", "1.2e+07", "12e+6"},
	} {
		for _, form := range forms {
			if got := Integer(form); got != want {
				t.Errorf("%q gives %q", form, got)
			}
		}
	}
	for _, other := range []string{"", " ", ".", "-", ".0", "007", "7.5", "1.25e1", "12e34", "12e3", "1.0e99", "1.0e-3", "1.0e", "10.0.0.0", " jane ", "v7.0"} {
		if got := Integer(other); got != other {
			t.Errorf("%q gives %q", other, got)
		}
	}
}
