# A fast driver's sound fell behind, and sound from a hold played (T31-2)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** With a driver that is 5% fast, the audience heard 1.5 s of the sound of a hold.
- **Cause:** Since [T8-6](pcm-moderately-fast-writer.md), a growing PCM queue is kept, as its writer may be a file. The capture API shares that code.
- **Fix:** The capture API marks its writer as live, whose surplus is cut every 500 ms, and when the queue is full. The first version lacked the latter, and failed its test at six times real time.
- **Cost and limits:** None. A pipe's writer still cannot be told from a file (T10-2).
- **Test:** `LiveWriterThatIsFasterThanRealTimeDoesNotFallBehind` failed without the fix. The script now hears none of the hold.
