# `ebb.Outcomes` never read a renewed certificate

**Found by:** A tester, which is a model.

**How it showed:** Every batch failed once the old one had expired.

**Cause:** Its TLS context was made once.

**Fix:** It is made again when the certificate, the key or the CA has changed. A pair that is half replaced leaves the earlier one in use.

**Tests:** `test_certificates_are_read_again_when_they_change`.
