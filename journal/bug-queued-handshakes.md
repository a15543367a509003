# Queued TLS handshakes timed out

**Found by** an independent tester (a model) of the [fix for ACCESS-10](bug-anonymous-cpu.md), which caused it. Of 2,000 HTTPS
clients with an RSA certificate, none was answered; d0219de answered all.

**Cause.** The handshake's 5 s included the time that its reads waited in the server's own queue.

**Fix.** A stream's deadline is suspended while its bytes wait for the scheduler. A queued connection holds its slot longer.

**Test.** `AnonymousWorkTest.SlowQueueDoesNotUseUpTheHandshakeTimeout`.
