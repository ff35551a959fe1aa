package choose

import "github.com/lanternfeed/ebb/internal/knob"

var floorCharge, floorSecond = knob.F("floorCharge", 1), knob.F("floorSecond", 1)
