package config

// maxStageNames is the bytes that a gate's frame, and a relay's request, have for naming the stages that gates have run.
const maxStageNames = 512 << 10

// stageNames bounds what aliases can multiply: each plan's name goes with each of its stages' in a report.
func (c *checker) stageNames(cfg *Config) {
	gated := map[string]bool{}
	for _, p := range cfg.Pools {
		gated[p.Name] = p.Gated()
	}
	all, stages, bytes := 0, 0, 0
	for _, p := range cfg.Plans {
		all += len(p.Stages)
		for _, s := range p.Stages {
			for _, pool := range []string{s.Pool, s.Or} {
				if gated[pool] {
					stages, bytes = stages+1, bytes+len(p.Name)+len(s.Name)
				}
			}
		}
	}
	if all > MaxAllStages {
		c.fail(path{"plans"}, "they have %d stages in all, and the limit is %d", all, MaxAllStages)
	} else if bytes > maxStageNames {
		c.fail(path{"plans"}, "the names of %d stages, each with its plan's, take %d bytes, and gates' reports have room for %d: use shorter names or fewer stages",
			stages, bytes, maxStageNames)
	}
}
