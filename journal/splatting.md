# Drawing points as surfaces

## Problem
At 1 m, a 4 mm voxel covers five pixels of a headset, and opaque splats formed a mosaic. The browser's shader discarded fragments and wrote
depth, which turns off the early depth test of mobile GPUs. Each frame was uploaded twice, and nothing limited the points to draw.

## Options

| Option | Outcome |
|---|---|
| Depth pass, weighted sum, normalization | **Chosen for PNG files.** In the browser it needs a float render target for each eye, so it was not built there |
| Opaque squares pushed back by two voxels, then soft discs blended in any order | **Chosen for the browser.** Where four discs meet, about 5% of the square's color remains, which was not visible in screenshots at 1 m |
| One pass with alpha to coverage | Not built: it needs multisampling, and smooths only the outline |

The second pass doubles the vertices, so it is skipped while points are under two pixels, as from a headset's initial position. The outline
still shows the corners of the squares. No headset was available, so GPU times are unmeasured.

## Point budget
WebGL's timer queries are optional, so the page counts late refreshes instead. A decrease of 30% a second reaches a third of the points in
four seconds. Each failed increase doubles the wait for the next, which keeps late refreshes under 1% in the display model of
`point_budget.spec.ts`. A display that itself slows to 30 Hz looks like an overloaded GPU until the budget reaches its minimum; the page then
takes the observed rate as the display's.

Decoding gets 25 ms of a frame instead of 28.7, which leaves time to draw. In one simulation of `weak_headset.toml`, that cost weak
headsets half a layer (9.4 to 8.9), kept their good seconds, and lowered their age drift from 32 to 23 ms.
