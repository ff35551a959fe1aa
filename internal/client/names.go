package client

import (
	"errors"
	"net/netip"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A sidecar gets a request's names as text, so a value of the wrong type arrives as its language has printed it.
// That would match no configured name, and be another user than the same value's proper text.
var (
	printedValue = regexp.MustCompile(`^(?:[\["']|b["']|[({]b?["']|\(.*,\)$|<\S+ object at |(?:Optional\w*\[|Some\(|array\(|tensor\(|np\.\w+\()|[\w.$]+\.[A-Z][\w$]*@[0-9a-f]{1,8}$)`)
	printedFloat = regexp.MustCompile(`^-?(?:\d+\.0+|\d(?:\.\d+[eE]\+?|[eE]\+)\d+)$`)

	errPrinted = errors.New("want a plain name, and not a list, a quoted string or another value as a program prints it")
	errFloat   = errors.New("want an id, and not a number as a float prints it")
	errNotText = errors.New("want UTF-8 with no control characters")
)

// CheckName is for a segment or an endpoint that a sidecar was given. With an error, the request could escape that one's limits.
func CheckName(name string) error {
	if strings.ContainsFunc(name, func(r rune) bool {
		return r == utf8.RuneError || r == '\uFEFF' || unicode.IsControl(r) && !unicode.IsSpace(r)
	}) {
		return errNotText
	}
	return checkUnprinted(name)
}

// CheckUser is CheckName for a user, who could escape the holdout. An id may be any bytes.
func CheckUser(id string) error {
	if strings.ContainsAny(id, ".+") && printedFloat.MatchString(id) {
		return errFloat
	}
	return checkUnprinted(id)
}

func checkUnprinted(text string) error {
	if text = strings.TrimSpace(text); !strings.ContainsAny(text, `["'(<@`) || !printedValue.MatchString(text) {
		return nil
	}
	inBrackets, _, _ := strings.Cut(text[1:], "]")
	if addr, _ := netip.ParseAddr(inBrackets); addr.Is6() {
		return nil
	}
	return errPrinted
}
