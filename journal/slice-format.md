# Bitstream version 3: slices and tiles

This is the specification that preceded the product. [slices-in-the-codec](slices-in-the-codec.md) lists where the codec differs. [slice-design](slice-design.md), [tile-design](tile-design.md) and
[repeated-cells](repeated-cells.md) have the measurements, and [slice-plan](slice-plan.md) the steps. What was not measured is marked.

## The concept
A frame is one k-d tree of boxes on cell boundaries. Its leaves are **slices**. A subtree with only vertical faces that one machine
encodes is a **tile**. A viewer gets one rung of each slice.

| Part | Content | Needs |
|---|---|---|
| Base layer | The stage's cells and their colors | Nothing |
| Trunk of a tile | Layer 0: the cells in its box and in one ring around it. Layer 1: their 32 mm geometry | Nothing |
| Unit | One slice of one higher layer, in one form | The trunk, and the slice's lower units |

**A tile is what a frame is in version 2:** a sequence of `EncodedLayer` with its own stream id, root, checksums and delta chain. It does
not depend on the base layer, so its encoder waits for no one, and either base encoder may be live. **With one tile, its layer 0 is the base
layer,** and the stream has today's shape.

Slices from layer 2 on need no new syntax: `RegionDecoder` reads them today. Version 3 is for the free tree, the ids, more than
15 slices, the tile's box, and the flags of repeated cells.

## Identity
- A unit is named by (tile id, layer, slice id, form). Tile ids are 0 to 63, and 0 is the base layer's stream. Slice ids are 0 to 62, and
  63 is the isolated voxels. `SliceMask` becomes 64 bits.
- A slice's id is its index in `EncodedLayer::slices`. An unused id has no payload and no points. It follows the surface, not the tree's
  order (`CutPlanner::assign_ids`). Above 56 slices the encoder raises the area of a slice. If ids run out, it reuses one, in key form.
- A delta form refers to the same slice id and layer of the same stream, as today. The slice's box may change. A new id, a new tile, and a
  tile on another machine start with key forms. So does a tile whose ladder changes: the color encoder writes out of bounds if it is given
  a reference of another level, which `FrameEncoder` prevents through `frame_index`.
- The capture time joins the tiles of a frame. P1 is checked for each tile, and P2 on the base layer's `FrameId`.

## Payloads
Layer 0 starts as in version 2, up to the cell level. The slice count and the cuts are gone. Then:

| Field | Type | |
|---|---|---|
| Tile id | varint | 0: a base layer, and the next two fields are absent |
| Plan number | varint | |
| Box: x and z minimum, x and z end | 4 × varint | 0 for unbounded, else 1 + the coordinate in cells |

The tree of slices starts layer 1, so that viewers of the base layer do not pay for it: about 170 bytes for 48 slices. It is in preorder:

| Node | varint |
|---|---|
| Cut, followed by its lower and upper subtree | 1 + 2 × (3 × coordinate in cells + axis) |
| Slice | 2 × id |

The root is the tile's box. A cut outside its node's box, a repeated id, and over 63 slices are errors. Cells outside the tile's box belong
to no slice: they are the surroundings that `Region::start_slice` already uses. They are never displayed.

A sliced geometry unit gets a delta form: a range-coded flag for each of its cells, 1 if all of the cell's nodes at that level equal the
reference's, and then the other cells' occupancy, with the repeated cells as surroundings. Its reference is the same unit of the previous
frame. Layer kind 3 and the next flag bit of the header are errors. They were meant for held slices, which became [empty delta forms](repeated-cells.md#the-codec).

## What the encoder publishes
Relays never decode. `EncodedLayer` of layer 1 gets a table, which travels on the backbone only and is not archived:

| For each slice | Type |
|---|---|
| Bounds, in nodes of 32 mm | 6 × u16. Replaces the 24 bytes of each slice of each layer |
| Area: its 32 mm nodes | varint |
| Priority: 4 for a head, or the operator's for a box that holds the slice's center | u8 |
| For the base layer and each track, at each upsampling depth: squared distance, and squared luma error | 2 × u8, in steps of 0.25 dB |

That is about 45 bytes a slice. The errors come from `predict_slice_error`, so a better model needs no new protocol.

## Decoding
`FrameUnits` holds the base layer and any tiles, each with its units. A tile without both trunk layers counts as absent. A slice without
units displays the trunk.

- **One source for each cell.** Tiles are ordered by falling plan number, then by stream id. A cell is displayed by the first tile whose box
  holds it, and otherwise by the base layer (`TileCompositor`). A slice that an earlier tile covers wholly is skipped, and one that it covers partly is cropped
  after decoding. A tile on another voxel grid than the first tile's is an error. The base layer may have its own grid, and is cropped by points.
- **The client chooses each slice's upsampling depth,** with `SliceSelector` on the units that arrived, its newest pose and its measured
  decoding rate. That needs only the distance part of the error model, which has no inputs from the encoder. `FrameUnits` carries the depths;
  `UpsamplingPlan` remains for files. `SliceWriter` still enforces the point budget. What the base layer displays is upsampled in blocks of 16 cells.
- All trunks are one parallel pass, and all slices a second.
- The decoder keeps the references of each stream id that the last frame displayed.

## Packets
The tiles of a frame **share blocks.** A block of its own for each of 20 tiles would add about 95 bytes of block and packet headers each: 9% of
5 Mbit/s (calculated). A viewer's frame is the base layer's block as today, then one detail block. Tiles that are late for it follow in a
third, if that can meet the deadline.

```
after the frame's fields: varint tile count; each tile:
  u8 tile id; u32 low bits of its stream id; svarint capture time less reference time    (absent for tile 0)
  varint layer count; each layer: varint index, varint packed role
  varint slice count; each slice, most important first:
    u8 slice id; u8 top layer + 16 × form of its track + 64 × form of its geometry
    each unit of that rung: varint points, varint size
```

Units are in slice order, not layer order. The receiver can then decode a slice as soon as it is complete, and the loss of a block's
tail costs the least important slices instead of everyone's colors. With the units' checksums, these headers are 1.3 to 1.6% of 5 Mbit/s.

Viewers no longer share blocks, so `BlockCache` and its shared parity will seldom hit. The cost of that was not measured.

## Plans and subscriptions
None of this section was run; it follows from the invariants and the tracking study.

- Each base encoder runs `CutPlanner` on its cells. A `TilePlan` has a number, a first capture time three frames ahead, and each tile's id,
  box and encoder. The number is that capture time, so the newer of two planners wins without an election. A standby takes the primary's last
  plan as its previous one.
- The plan goes to the tile encoders and, beside the base layer, to every subscriber. It is repeated each second.
- A tile encoder puts its box and first capture time in `RigSubscribe`, so rigs know nothing of plans. A rig sends the samples within the
  box, one cell and six voxels.
- `SubscribeRequest` gets a tile id, 0 by default. The base layer keeps its two paths. A tile takes the path that delivers the base layer's full stream,
  and roots subscribe to the encoder that the plan names. An outbound-only encoder is reached as today.
- A relay asks for every tile's trunk while it has a viewer, and for each tile's layers up to one rung above the highest that any viewer
  chose in the last 2 s (`layer_limit`). A head turn then needs no round trip for its first sharpening.
- A relay builds one `FrameOffer` for each frame and thread, from the smoothed costs of the last frames, so selection never waits for a tile.

## Archive and files
- .vxc version 3 adds record type 4, a tile: the fields of a frame record after a tile id. It follows its frame's record. A slice's
  reference mask becomes 64 bits. A file without tiles or version 3 frames is written as version 2.
- `ArchivedFrame` becomes the base layer and a list of tiles, in order of precedence. There is still one segment for each second, with one hash and one
  commit. At 5 million voxels that is about 40 MB (estimated), above the 30 MB/s at which a spool is read today; measure that first.
- Each tile encoder spools its own stream, and the base encoders spool the plans. A frame is complete if the boxes of its tiles cover the
  stage. The merge takes each tile whole from one encoder. A segment's summary counts the frames that lack a tile, and `verify` and `export` name
  them. A tile that a spool yields later is a supplement.
