# A cap on a viewer's rate, and capacity at the real rate

## The problem

Only the client could limit its rate, so a band cost up to 30 GB for each viewer and hour. And the runbook's check passed with 430 viewers on 1,000 Mbit/s, which is
2.3 Mbit/s each, because admission reserves only base layers.

## The cap

The sender had two limits already.

| Limit | Meaning | As the cap |
|---|---|---|
| The allowance, from the relay's governors | Covers everything, and skips frames below the base layer's rate | Not built. A low cap would break P5. It also leaves `demand_mbps` as it is, so a relay with capped viewers would call itself overloaded, and it turns frame batching off |
| The detail limit, from the viewer's report | Exempts the base layer and audio, and lowers the demand | Chosen: the sender takes the lowest of the viewer's, the stage's and the ticket's |

The ticket's cap is in the resume token, or a failover would lift it. `RateCapTest` holds the wire rate under the cap, also with 4% loss and its repairs.

## Capacity

Admission is unchanged, since P5 prefers less detail to a refusal. `status` states a second figure instead.

The rate comes from the encoders, as the top rung in delta form plus packet headers. Relays cannot know it before the doors open: without viewers they subscribe to no
detail. A tiled stage's rate is the base stream's plus every encoder's tile. The figure is an upper bound for viewers with head poses or slow links, and omits repairs.

The meter first sat in the spool's path. A cluster without archive nodes then had no rate, and a stage that nobody watched had that of its base layers, which is the very error
that this figure is to prevent. It now sees every published layer, counts only the frames with the most layers, and gives no figure for base layers alone.

On real processes, one run each:

| Case | Result |
|---|---|
| A small scene, a 1,000 Mbit/s relay | `status`: 430 viewers, or 106 at 9.3 Mbit/s on the wire. `watch` received 8.8 to 9.1 Mbit/s of messages at all 12 layers |
| A stage of 23.5 Mbit/s, tickets capped at 4 and 2 Mbit/s, for 8 s | 3.5 and 1.9 Mbit/s by their records' bytes |
