package governor

import (
	"testing"
	"time"
)

func TestACutOutlastsALongTimeWithNoHosts(t *testing.T) {
	c := newCell(t, 1)
	c.run(20 * second)
	c.failing = func(string) float64 { return either(c.share["deep"] > 0.5, 0.2, 0) }
	c.run(10 * second)
	c.closed = true
	c.run(10 * time.Minute)
	c.closed = false
	c.within("the time that it does harm on their return", c.timeOver(0.5, 5*second), 0, 0)
	c.failing = nil
	c.run(3 * time.Minute)
	c.within("its share once the harm has passed", c.run(second)["deep"], 1, 1)
}
