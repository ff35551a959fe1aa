package governor

import "testing"

func TestProbesLeaveToATrialWhatItCanJudge(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		trouble string
		hosts   Hosts
		probed  bool
	}{
		"a mild slowdown":                       {trouble: "a little slow"},
		"a gross one":                           {trouble: "slow", probed: true},
		"a gross one on hosts that lose time":   {trouble: "slow", hosts: Hosts{Stolen: 0.015}},
		"failures on hosts that lose much time": {trouble: "failing", hosts: Hosts{Stolen: 0.2}, probed: true},
		"stolen time":                           {hosts: Hosts{Stolen: 0.2}},
		"a squeezed host":                       {hosts: Hosts{Squeezed: true}, probed: true},
	} {
		for _, tried := range []bool{true, false} {
			c := newCell(t, 1)
			c.tried = tried
			c.run(20 * second)
			if c.hosts = func() *Hosts { return &want.hosts }; want.trouble != "" {
				troubles[want.trouble](c, "home", func() bool { return true })
			}
			if probed := c.run(8 * second)[""] < 0.99; probed != (want.probed || !tried) {
				t.Errorf("%s: with a trial: %v; probed: %v", name, tried, probed)
			}
		}
	}
}
