package dispatch

import (
	"time"

	"github.com/lanternfeed/ebb/internal/knob"
)

const (
	MaxOrders       = 1 << 16
	MaxClientOrders = 1 << 14
	MaxParts        = 1024
	MaxHeld         = 256 << 20
	MaxClientHeld   = 64 << 20

	maxStages, maxDraws, maxPlans = 16, 8, 256
	maxOrderSize, maxBesideCalls  = 32 << 10, 16 << 10
	stepOverhead                  = 256
	FirstRedial, LastRedial       = 20 * time.Millisecond, 500 * time.Millisecond
	maxJob                        = 4<<20 + 32<<10
	maxUnseen                     = 2 << 20
	maxWindow                     = time.Minute
	maxPriority                   = 1e12
	maxPace                       = 100.0
	leastSpare, maxVariance       = 0.01, 1e3
	leastLease                    = 700 * time.Millisecond

	busyCheck, idleCheck    = 5 * time.Millisecond, 100 * time.Millisecond
	busyQuiet, idleQuiet    = 25 * time.Millisecond, 250 * time.Millisecond
	answerWithin            = 20 * time.Millisecond
	paceGain, paceMemory    = 0.15, 2 * time.Second
	feedDepth               = 4
	maxRefusals             = 3
	turnAge                 = 20 * time.Millisecond
	usualShare              = 0.25
	scoreClasses, scoreStep = 16, 0.33
	oddsMemory              = 4 * time.Second
	usualGain               = 1.0 / 32
	leastDoubt              = 0.3
	leastLeadWait           = 10 * time.Millisecond
)

var (
	wantingQueue = knob.F("wantingQueue", 1)
 wantingWait = knob.D("wantingWait", 1.5)
	switching     = knob.F("switching", 1)
	switchDoubt   = knob.F("switchDoubt", 0)
	secondOdds    = knob.F("secondOdds", 0.75)
	switchCharge  = knob.F("switchCharge", 0.25)
	switchRoom    = knob.F("switchRoom", 1.2)
	chargeShare   = knob.F("chargeShare", 0.6)
	hopeless      = knob.F("hopeless", 0.08)
	firstsFirst   = knob.F("firstsFirst", 1)
	switchMargin  = knob.D("switchMargin", 4.5)
	stageLead     = knob.F("stageLead", 0)
	slackAhead    = knob.F("slackAhead", 0.2)
	aheadCopies   = knob.F("aheadCopies", 1)
	feedAhead     = knob.D("feedAhead", 1)
	exposure      = knob.F("exposure", 0.5)
	turnWeight    = knob.F("turnWeight", 0.02)
	shedShare     = knob.F("shedShare", 0.6)
	lean          = knob.F("lean", 0.35)
	beforeStretch = knob.F("beforeStretch", 2.5)
	behindWeight  = knob.F("behindWeight", 0.7)
	leastChance   = knob.F("leastChance", 0.3)
	oddsPrior     = knob.F("oddsPrior", 10)
	useCheaper    = knob.F("useCheaper", 1)
	rescue        = knob.F("rescue", 1)
	rescueRoom    = knob.F("rescueRoom", 1.05)
	rescueMargin  = knob.D("rescueMargin", 1.4)
	tryRoom       = knob.F("tryRoom", 1)
	startRoom     = knob.F("startRoom", 1)
	startMargin   = knob.D("startMargin", 1)
	leadWait      = knob.F("leadWait", 1.7)
	maxCopies     = knob.F("maxCopies", 4)
	maxSends      = knob.F("maxSends", 4)
	siblingRoom   = knob.F("siblingRoom", 0.6)
	tripPatience  = knob.F("tripPatience", 1.7)
	leastPatience = knob.D("leastPatience", 1)
)

const whole = 0.999
var hedgeRoom = knob.F("hedgeRoom", 0)
