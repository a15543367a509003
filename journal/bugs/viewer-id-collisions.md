# Viewer ids had 32 random bits

- **Found by:** A lead of an independent tester (a model), confirmed by reading
- **Symptom:** Not observed. Among 10,000 viewers of one ticket, two have the same id in 1.2% of shows, and then close each
  other's sessions.
- **Cause:** Both clients derived the 64-bit id from a 32-bit seed.
- **Fix:** The seed has 64 bits in the library and at least 52 in browsers.
- **Cost and limits:** None.
- **Tests:** None: a test would need about 100,000 clients to see a collision.
