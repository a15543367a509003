# TLS hellos below the rate limit saturated a relay (ACCESS-10)

**Found by** an independent tester (a model) of access control: 700 hellos a second that offered only P-384 made a relay
refuse every new viewer.

**Cause.** The server paced anonymous work by count, and assumed 0.4 ms for each handshake. The client chooses the cost.
It also paced only the start of a handshake, so a hello that came later, a client's certificate chain and the parsing of
requests were not paced at all.

**Fix.** Until a connection has a node's certificate or becomes a WebSocket, every read reaches TLS through the fair
queue, and each step delays the next by three times its measured CPU time. All TLS contexts allow only X25519 and P-256,
as DTLS did, which keeps a single step short. That restriction alone would have passed the script and left the cause.

**Cost.** Anonymous TLS work gets a third of a thread on each port: about 800 handshakes a second at 0.4 ms each, by
calculation, instead of 1,000. A client that offers neither group cannot connect.

**Tests.** `AnonymousWorkTest.RefusesExpensiveKeyExchangeGroups` and `ExpensiveRequestsGetUnderHalfOfTheThread`.

**After the fix,** the tester's script measures 9% of a core, and both viewers play at 30 fps.
Both tests fail with P-384 allowed and the delay set to zero.
