package renew

import "time"

const (
	// ClientReportEvery puts a report on every second renewal.
	ClientReportEvery = 800 * time.Millisecond
	// GateReportEvery lets every regular renewal carry a report, but not a hurried one.
	GateReportEvery = 400 * time.Millisecond
)
