# First use and caveats

**Problem.** The tests start nodes through `voxcast up`, as root, on a machine with every package. A venue does none of that.

## The package under systemd

The deployment guide and the runbook were followed in a fresh Debian 12 container booted with systemd: 13 units, a crew viewer, a
relay restart (longest freeze 80 ms) and a killed control node, which systemd restarted. Two defects: the package did not create
`/etc/voxcast`, and connection errors named the address twice.

## Caveats that were bugs

| The docs or the program said | Options | Choice |
|---|---|---|
| `decode` warned that later frames "are from an earlier run" | Delete them; refuse any used directory; refuse only if frames would remain | The last. Deleting loses data, and a script that decodes twice into one directory must keep working |
| RGB-D intrinsics "are always those of freiburg3" | A configuration key; a file in the recording | The file, which travels with the images |
| The color range "follows from the file's largest value" | Always trust the type; one range for the sequence | One range. Many tools write 0-255 into wider types. The extra pass first consumed pipes, which it now skips |
| "etcd needs no backup" | Nodes write the stage state back; commands ask the nodes | Ask the nodes, since a node's certificate must not change a stage |

For the last, "live if any node is live" is right for a display. Using the same rule when `stage add` rewrites a stage was a
mistake: one outdated node would have put the stage on air. A write now keeps it off air unless all nodes agree.

One caveat stays. An encoder and a relay that are cut off together cannot learn of `stage hold`. A lease would stop them, but it
would also stop the show whenever etcd is down. The command fails and names them.
