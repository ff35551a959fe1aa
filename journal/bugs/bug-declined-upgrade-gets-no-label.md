# An offer of TLS cost a request its label, plan and connection

- **Found by:** a tester, which is a model.
- **How it showed:** 100 of 100 answers to requests with `Upgrade: TLS/1.2` had no label.
- **Cause:** Every offer but `h2c` went past the routes.
- **Fix:** The front declines an offer of TLS itself, as it does `h2c`.
- **Tests:** `TestAnOfferOfTLSCostsNoPlan` in `internal/client/front`.
