package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// Plan is one of Lanternfeed's computations. The zero Plan is no extra work.
type Plan uint8

// The plans.
const (
	Baseline Plan = iota
	Heavy
	Deep
	DeepHeavy
	NumPlans = 4
)

// ExtraPlans lists every plan but Baseline.
var ExtraPlans = [...]Plan{Heavy, Deep, DeepHeavy}

var planNames = []string{"", "heavy", "deep", "deep_heavy"}

// String is the plan's name, which is empty for Baseline.
func (p Plan) String() string { return planNames[p] }

// ParsePlan is the inverse of Plan.String.
func ParsePlan(name string) (Plan, error) { return parseName[Plan](planNames, name) }

// UnmarshalYAML reads a plan's name.
func (p *Plan) UnmarshalYAML(unmarshal func(any) error) error {
	return unmarshalName(unmarshal, planNames, p)
}

// Includes reports whether p uses every lever that q does: DeepHeavy includes
// Heavy and Deep, and every plan includes Baseline.
func (p Plan) Includes(q Plan) bool { return p&q == q }

// DeepDraw is what a deep plan draws from the cap, in multiples of the
// request's size.
const DeepDraw = 3

// Stage is one step of a computation.
type Stage uint8

// The stages, in the order in which they run.
const (
	StageUpstream Stage = iota
	StageFeature
	StageLight
	StageHeavy
	NumStages = 4
)

var stageNames = []string{"upstream", "feature", "light", "heavy"}

// String is the stage's name.
func (s Stage) String() string { return stageNames[s] }

// ParseStage is the inverse of Stage.String.
func ParseStage(name string) (Stage, error) { return parseName[Stage](stageNames, name) }

// UnmarshalYAML reads a stage's name.
func (s *Stage) UnmarshalYAML(unmarshal func(any) error) error {
	return unmarshalName(unmarshal, stageNames, s)
}

func unmarshalName[T ~uint8](unmarshal func(any) error, names []string, into *T) error {
	var name string
	err := unmarshal(&name)
	if err != nil {
		return err
	}
	if *into, err = parseName[T](names, name); err != nil {
		return refuse(unmarshal, err.Error())
	}
	return nil
}

func parseName[T ~uint8](names []string, name string) (T, error) {
	i := slices.Index(names, name)
	if i < 0 {
		return 0, fmt.Errorf("%q is not one of %s", name, strings.TrimPrefix(strings.Join(names, ", "), ", "))
	}
	return T(i), nil
}
