# 67. A lying gateway filled a dealer's places for certificates

**Status: fixed.**

**Found by.** It was already known at 1724c7b, and the record does not say who first saw it. An independent review of the gateway and the save path confirmed it there.

**How it showed.** By reading, and then in a test. A certificate that reaches a dealer before its batch waits for it in one of 64 places. A lying gateway sent the certificate of a withheld batch over and over, and took them all. The dealer then dropped an honest gateway's early certificate, and could not propose it.

**Cause.** All gateways shared the places.

**Fix.** Each gateway has 64 of its own.

**Tests.** `TestAGatewayCannotTakeAnothersPlacesForCertificates` printed `the honest gateway's certificate was dropped` without the fix. It also checks that the liar is held to 64, and that every place is given back.

**Cost.** A dealer may wait for, or fetch, 64 manifests for each gateway in the registry, where it was 64 in all.

**Attempts to break it.** An independent review read the code for a way round, and found none. Only gateways of the registry have places. One that replays another's certificate fills its own, and a place is given back however the wait ends. It ran no new attack.
