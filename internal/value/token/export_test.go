package token

// ParseWhole reads all that a token shows with no key, as version 0.4 does.
func ParseWhole(s string) (Assignment, error) {
	body, _, err := split(make([]byte, maxRaw), s)
	if err != nil {
		return Assignment{}, err
	}
	return parseBody(body)
}
