# F2054: ready while every name failed to validate

**Found by** a model testing a registry's work.

**How it showed.** The signer stalled. All signatures expired but that of the keys, and `/readyz` said 200.

**Cause.** The only validated question was for the keys.

**Fix.** `/readyz` fails once any signature has expired, if the DNS server validates. Two days after the keys' own signature has, the question for the keys decides. Asking the server about an expired name was tried first. Unbound allows some grace, and keeps what it has validated in that time for its whole TTL, so the questions hid the fault. For that reason the question for an absent name is not asked in that time either.

**Cost.** `/readyz` fails up to a day before Unbound does. A light resolver goes by the apex's signatures.

**Test.** `TestNotReadyOnceTheZonesSignaturesHaveExpired`.
