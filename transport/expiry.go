package transport

import (
	"crypto/x509"
	"slices"
	"time"
)

// CertificatesExpire returns when the first of the certificates that this process uses expires,
// counting the CAs that sign them. It returns false if the process uses none.
func CertificatesExpire() (first time.Time, found bool) {
	for _, folder := range folders.Range {
		id, err := folder.(*certFolder).current(time.Now())
		if err != nil { // It has never been in use.
			continue
		}
		if until := id.expiry(); !found || until.Before(first) {
			first, found = until, true
		}
	}
	return first, found
}

// expiry also checks the chain as of when it was issued, so that it can date one that has expired.
// A chain that never passed expired then.
func (id *identity) expiry() time.Time {
	issued := slices.MaxFunc(id.chain, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore
	for _, at := range []time.Time{time.Now(), issued} {
		if until, err := id.verify(id.chain, at); err == nil {
			return until
		}
	}
	return issued
}
