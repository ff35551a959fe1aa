package lease

import (
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// OfferFrom reads an offer off the wire. No Holder accepts that of a nil message.
func OfferFrom(o *ebbv1.LeaseOffer) Offer {
	return Offer{
		Version: Version{Epoch: o.GetEpoch(), Serial: o.GetSerial()},
		Request: o.GetRequest(),
		Life:    time.Duration(o.GetLifeNs()),
	}
}

// Proto is the offer as it travels: nil if it has no life.
func (o Offer) Proto() *ebbv1.LeaseOffer {
	if o.Life <= 0 {
		return nil
	}
	return &ebbv1.LeaseOffer{Epoch: o.Version.Epoch, Serial: o.Version.Serial, Request: o.Request, LifeNs: int64(o.Life)}
}

// VersionFrom reads a version off the wire. That of a nil message is zero.
func VersionFrom(v *ebbv1.GrantVersion) Version { return Version{v.GetEpoch(), v.GetSerial()} }

// Proto is the version as it travels: nil if it is zero.
func (v Version) Proto() *ebbv1.GrantVersion {
	if v == (Version{}) {
		return nil
	}
	return &ebbv1.GrantVersion{Epoch: v.Epoch, Serial: v.Serial}
}

// AllowanceFrom reads an allowance off the wire.
func AllowanceFrom(a *ebbv1.GateAllowance) Allowance {
	return Allowance{
		Share: a.GetShare(), Stopped: a.GetStopped(), StoppedPlans: a.GetStoppedPlans(), StoppedZones: a.GetStoppedZones(), Opportunistic: a.GetOpportunistic(),
		Slices: a.GetSlices(), Brief: a.GetBrief(), ExtendOnly: a.GetExtendOnly(), Horizon: VersionFrom(a.GetHorizon()),
	}
}
