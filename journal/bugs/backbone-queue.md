# LIVE-10: the backbone's own queue made the base layer too old

- **Found by:** An independent tester (a model) of the live core
- **Symptom:** On a narrow uplink with a deep buffer, 8 to 17 of 30 seconds had under 15 fps.
- **Cause:** A subscription shed layers only between 120 and 250 ms of backlog, so such a queue stood.
- **Fix:** `BackboneRateLimit` lowers the rate at a queue of 25 ms.
- **Cost and limits:** A narrow link carries less detail, and it varies between frames. After a queue, all layers return within 5
  s.
- **Tests:** `KeepsTheQueueOfANarrowLinkShortAndRestoresAllLayersAfterwards`, whose median queue was 168 to 230 ms before the fix.
