# Anonymous downloads took gigabytes of a relay's memory (ACCESS-3)

**Found by** an independent tester (a model) of access control: 2,000 connections that requested the page's
WebAssembly module and did not read it added 1,650 MiB.

**Cause.** Each response copied the asset, and the server queued all of it in the connection's stream.

**Fix.** Responses share one copy (`HttpResponse::shared_body`). The server gives an anonymous client 16 KiB at a time,
when the previous chunk has left, and limits its unsent bytes in the kernel. Chunks wait in the same fair queue as
other [anonymous work](anonymous-cpu.md), so downloads cannot take the thread either.

**Cost.** That queue limits a port's downloads to at most 200 MB/s, by calculation.

**Test.** `AnonymousWorkTest.SendsASharedBodyAsTheClientReadsInsteadOfCopyingIt`.

**After the fix,** the tester's script measures a growth of 41 MiB.
The test fails if the whole body is queued at once.
