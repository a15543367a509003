# Repeating the surface at rest

## Problem
Geometry has no delta form. The aim is 0.6 of the bytes and of the decoding time of the 4 mm rung, for six swaying performers with 18 m² of set.

## Measurements
`slice_benchmark filters` applies a second filter to fusion's output, for cells of 64 mm, and encodes the twelfth frame. A frame of only the changed cells stands for a
form that omits the others; it lacks their context, so it overstates the bytes. Cells are KB and modeled decoding time in ms. One seed.

| Filter | Repeated | Key form | Color deltas | And repeated geometry omitted | Key form of changed cells only | Source: mm; luma; faces, dB |
|---|---|---|---|---|---|---|
| Fusion's alone | 26% | 388, 40.2 | 263, 59.7 | 249, 55.5 | 325, 30.5 | 2.13; 36.8; 31.4 |
| **65% of the voxels match, luma RMS 5** | 59% | 386, 40.1 | 238, 59.1 | 183, 49.6 | 222, 18.1 | 2.15; 36.7; 31.3 |
| 65%, any RMS | 68% | 383, 40.1 | 216, 58.7 | 146, 47.7 | 165, 14.1 | 2.16; 35.9; 30.6 |
| 50%, any RMS | 77% | 383, 40.0 | 206, 58.4 | 115, 45.8 | 123, 10.3 | 2.20; 35.4; 30.7 |

- The limit on the RMS difference is what protects texture. Without it, faces lose 0.8 dB, and dancers, of whom only 6% is repeated, lose 1.5 dB overall. With it, both lose 0.1 dB.
  Judder and lips were not looked at.
- With that filter, omitting repeated geometry gives 0.70 of the bytes and 0.83 of the time of color deltas. Against what a large live frame sends today on this rung,
  which is the key form, it is 0.47 of the bytes and 1.23 of the time. **The aim for time is out of reach this way.**
- The previous frame as context for changed cells was not measured. It needs new networks.

## Held slices
Time falls only if the colors of repeated cells are copied too. But every form must decode to the points of the key form, and there a cell's colors depend on the base
layer and on its neighbors, which change. A flag for each cell cannot do that.

A slice that is repeated *whole* can. A held slice would hold the set, overlap the other slices, and depend on no trunk. Its key form is the same bytes in every frame,
its delta form is empty, and the decoder keeps its points. One bit for each of its cells hides those that have changed, which the ordinary slices then code.
The fifth column estimates the result: 0.57 of the bytes and 0.45 of the time of today's key form, and fewer bytes with color deltas. This was not built, and version 3 only reserves its codes.
Selection by view already spends little on the set, so measure what is left to gain after that.
