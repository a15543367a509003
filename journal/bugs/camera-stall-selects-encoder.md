# T8-7: a camera's stalls kept a relay on the encoder that lacked it

- **Found by:** An independent tester (a model) of the clients and rigs, in the [fix of RIGS-1](encoder-without-rigs.md)
- **Symptom:** One encoder was cut off from a rig whose driver stalled for 110 ms every few seconds. That camera was in under 2% of the frames.
- **Cause:** The complete encoder waited for the rig and the other did not, so each stall was a failover, and doubled the backoff of the
  return. With frequent stalls the rig was `late`, which counted the same as `dead`.
- **Fix:** One overdue frame is taken from the other encoder, but causes no failover if that one lacks more rigs. Dead rigs break a tie.
- **Cost:** If the complete encoder crashes, the relay asks the other for all layers after six frames instead of 40 ms. The base layer continues.
- **Test:** `CameraStallTest`.
