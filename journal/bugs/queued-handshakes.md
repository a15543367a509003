# Queued TLS handshakes timed out

**Found by** an independent tester (a model) of the [fix for ACCESS-10](anonymous-cpu.md), which caused it. The tester
reported that none of 2,000 HTTPS clients was answered, but its control failed too, so that figure probably came from its own client.
The cause was then found by reading, and the unit test failed without the fix. A corrected client ran only on the fixed build, which answered all 2,000.

**Cause.** The handshake's 5 s included the time that its reads waited in the server's own queue.

**Fix.** A stream's deadline is suspended while its bytes wait for the scheduler. A queued connection holds its slot longer.

**Test.** `AnonymousWorkTest.SlowQueueDoesNotUseUpTheHandshakeTimeout`.
