package policy

import "github.com/lanternfeed/ebb/internal/knob"

var overbookOpportunistic, overbookReserved, overbookSharded = knob.F("obO", 1.15), knob.F("obR", 1), knob.F("obS", 1.2)
