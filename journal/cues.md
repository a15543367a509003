# Timed cues

## The problem

Subtitles and lights needed a server of the venue's own, and a rebroadcast has other capture times. A cue must come with its frame after a loss, a failover or a seek, stay in
the archive, and never leak from off-air time.

## The carrier

None of the alternatives was built; the table has the reasons.

| Option | Verdict |
|---|---|
| The command log | Reaches every node, and grows with each cue. It needs etcd, and does not arrive with the frame |
| A track like audio | New code in the block format, the frame store, both senders, the spool, the segment, the merger, the packer and .vxc. Audio older than 400 ms is dropped, so it still needs repetition |
| A field of the frame header | Covered by the checksum that all other layers chain to, so only the encoder could remove a cue |
| **A trailer of the base layer, outside its checksum** | Chosen. The base layer reaches every viewer, every archive and every seek, so none of those changed |

Repetition replaces acknowledgment and state: each frame has all cues in effect, so a join, a seek and a failover are one case. A subtitle of 80 bytes costs 29 kbit/s.
The base layer gives up that much of its cap, which matters only to a scene that is at the cap.

Rigs hold the cues, not encoders, because an encoder that restarts or takes over subscribes to the rigs anyway.

## Off air

Repetition makes the leak: a frame on air may carry a cue of the hold before it. Three races were found on paper, and each has a test.

| Race | Rule |
|---|---|
| The encoder has the hold but not yet the `live`, and the relay has both | A node that takes the stage to be off air lets a cue ride only its own frame |
| The encoder, cut off, has missed both | Relays and the archive's readers apply the rule with what they know. This is why the trailer is outside the checksum |
| A relay stores frames before it has the `live`, and sends them afterwards | The first rule, applied by the relay on arrival |

The price is that the crew gets no repetitions off air. One case remains: if neither the encoder nor the relay knows a command, a cue within one frame of it follows its frame.

A first design let each rig date an operator's cue on arrival. A paused rig would then have dated a cue of the hold after the `live`. The operator now reads the time from
one rig, and the command returns only once that time has passed.
