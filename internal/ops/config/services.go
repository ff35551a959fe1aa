package config

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

// Service is some plans, and the clients that state its name. The default service has no name.
type Service struct {
	// Name is a [spelling.Key].
	Name string
	// Shares is the part of each pool or cap, by its spelling.Key, that the service gets whenever it can use it.
	Shares map[string]float64
	// Endpoints take the place of the configuration's own that have the same names.
	Endpoints []Endpoint
}

// ByService returns the configuration as each service sees it: the default service first, and then
// those of c.Services. Each has its own plans, and the pools and caps that those or its shares name.
// The default service also has the pools and caps that nothing names.
func (c *Config) ByService() []*Config {
	if len(c.Services) == 0 {
		return []*Config{c}
	}
	type use struct {
		service, name string
		isCap         bool
	}
	used, usedByAny := map[use]bool{}, map[use]bool{}
	note := func(service, name string, isCap bool) {
		used[use{service, spelling.Key(name), isCap}], usedByAny[use{"", spelling.Key(name), isCap}] = true, true
	}
	for _, p := range c.Plans {
		for _, s := range p.Stages {
			note(p.Service, s.Pool, false)
			note(p.Service, s.Or, false)
			for _, d := range s.Draws {
				note(p.Service, d.Cap, true)
			}
		}
	}
	for _, s := range c.Services {
		for name := range s.Shares {
			note(s.Name, name, false)
			note(s.Name, name, true)
		}
	}
	var all []*Config
	for _, s := range slices.Concat([]Service{{}}, c.Services) {
		foreign := func(name string, isCap bool) bool {
			u := use{s.Name, spelling.Key(name), isCap}
			return !used[u] && (s.Name != "" || usedByAny[u])
		}
		own := *c
		own.Services, own.Endpoints = []Service{s}, slices.Concat(s.Endpoints, slices.DeleteFunc(slices.Clone(c.Endpoints), func(e Endpoint) bool {
			return slices.ContainsFunc(s.Endpoints, func(mine Endpoint) bool { return spelling.Same(mine.Name, e.Name) })
		}))
		own.Plans = without(c.Plans, func(p Plan) bool { return p.Service != s.Name })
		own.Pools = without(c.Pools, func(p Pool) bool { return foreign(p.Name, false) })
		own.Caps = without(c.Caps, func(k Cap) bool { return foreign(k.Name, true) })
		all = append(all, &own)
	}
	return all
}

func without[T any](list []T, drop func(T) bool) (kept []T) {
	for _, each := range list {
		if !drop(each) {
			kept = append(kept, each)
		}
	}
	return kept
}

// services fills in those that the plans name, and checks the limits that hold for each.
func (c *checker) services(cfg *Config, f *file) {
	byName := map[string]Service{}
	for _, p := range cfg.Plans {
		if p.Service != "" {
			byName[p.Service] = Service{Name: p.Service}
		}
	}
	promised := map[string]float64{}
	for _, name := range names(c, path{"services"}, f.Services, MaxServices) {
		at := path{"services", name}
		if _, hasPlans := byName[spelling.Key(name)]; !hasPlans {
			c.fail(at, "no plan has `service: %s`", name)
		}
		byName[spelling.Key(name)] = c.service(at, name, f, promised)
	}
	cfg.Services = slices.SortedFunc(maps.Values(byName), func(a, b Service) int { return cmp.Compare(a.Name, b.Name) })
	if len(cfg.Services) > MaxServices {
		c.fail(path{"plans"}, "they name %d services, and the limit is %d", len(cfg.Services), MaxServices)
		return
	}
	for i, own := range cfg.ByService() {
		whose := "one service; `service:` puts a plan in another"
		if i > 0 {
			whose = "the service " + own.Services[0].Name
		}
		check := func(kind string, count, limit int) {
			if count > limit {
				c.fail(path{kind}, "there are %d, and the limit is %d for %s", count, limit, whose)
			}
		}
		check("plans", len(own.Plans), choose.MaxPlans)
		check("pools", len(own.Pools), choose.MaxPools)
		check("caps", len(own.Caps), choose.MaxCaps)
	}
}

// service reads one, and adds its shares to those promised so far.
func (c *checker) service(at path, name string, whole *file, promised map[string]float64) Service {
	f, s := whole.Services[name], Service{Name: spelling.Key(name), Shares: map[string]float64{}}
	for _, of := range names(c, at.to("shares"), f.Shares, choose.MaxPools+choose.MaxCaps) {
		at, key := at.to("shares", of), spelling.Key(of)
		_, _, isPool := spelling.Find(whole.Pools, of)
		if _, _, isCap := spelling.Find(whole.Caps, of); !isPool && !isCap {
			c.fail(at, "there is no %q under pools or caps", of)
		} else if whole.isKind(of, "local") {
			c.fail(at, "a local pool is each service's own CPU, so it has no shares")
		}
		s.Shares[key] = c.percent(at, f.Shares[of], 1)
		if promised[key] += s.Shares[key]; promised[key] > 1+1e-9 {
			c.fail(at, "the services' shares of %q add up to more than 100%%", of)
		}
	}
	for _, endpoint := range names(c, at.to("endpoints"), f.Endpoints, meter.MaxEndpoints) {
		s.Endpoints = append(s.Endpoints, c.endpoint(at.to("endpoints", endpoint), endpoint, f.Endpoints[endpoint]))
	}
	return s
}
