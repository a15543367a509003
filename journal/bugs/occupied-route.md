# A node could occupy another's route at a control node (S8)

- **Found by:** A design review by a model.
- **Symptom:** By reading: a rig or encoder that polled first with another's address made that node unreachable for the operator and the archive.
- **Cause:** Routes had the address and the role as their key.
- **Fix:** The name is part of the key. If only other names use the address, the caller connects directly.
- **Cost:** Such a request can take twice its timeout.
- **Test:** `AnEncoderThatClaimsAnothersAddressBlocksNeitherRouteToIt`.
