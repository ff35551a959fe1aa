# Each spelling of an endpoint was measured apart

**Found by:** A tester, which is a model, as a lead.

**How it showed:** `ebb status` listed `home`, `Home` and ` home`, though the docs call them one name. Each needed requests enough for a cutoff of its own, and took one of the 64 places.

**Cause:** The configuration was matched in any spelling, and the leader's measurements by bytes.

**Fix:** The leader measures an endpoint under the spelling that it saw first, and repeats its terms for the others, which SDKs of any release look up exactly. A successor takes both from the saved terms.

**Not chosen:** Folding names in the SDK. It would allocate for every gRPC path, put metrics' labels in lower case, and leave older SDKs apart.

**Test:** `TestSpellingsOfAnEndpointShareOneCutoffAndOneRow` in internal/control/policy.

**Cost:** A copy of each report that has a second spelling. Past 64 such spellings, further ones are measured apart as before. Two services that differed only in an endpoint's letter case share a cutoff, which each client still keeps under its own p99.
