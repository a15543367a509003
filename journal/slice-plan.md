# Steps to detail by view, and to tiles

[slice-format](slice-format.md) is the target. Each step leaves the product working. The four tracks own disjoint files, and each can start at
once. Paths are under `src/` unless they begin with another top-level directory. A step moves its class out of `benchmarks/slices`, with its tests in
`prototype_test.cpp`; the benchmark then links the moved class.

**Step 0, first and alone, by track A.** It changes headers that all others include, and no behavior:
`codec/encoded_frame.h` gets 64-bit `SliceMask`, `max_slice_count` 64, `tile_id` in `EncodedLayer` and `FrameUnit`, the table of published errors,
and optional upsampling depths in `FrameUnits`. Search for `0xffff`, `1U <<` and `std::array<…, max_slice_count>` in `codec/ladder.cpp`,
`codec/frame_units.h`, `codec/decoder`, `delivery/sender`, `delivery/wire/block_header.cpp`, `formats/vxc_records.cpp`, `client/display_gate.cpp`,
`archive/form_selector.h` and `harness`. Versions 1 and 2 must keep their own limit of 16, and `compute_unit_checksum` its 32-bit fields.

## A. Codec
This track is done; see [slices-in-the-codec](slices-in-the-codec.md). `benchmarks/slices` is gone, and commit `56fe1517` has it.

| | Step | Files | Check |
|---|---|---|---|
| A1 | Slice from layer 2 on; still version 2. Give a frame at least three slices from 60,000 voxels | `codec/encoder/ladder_plan.cpp`, `fine_layer_encoder.cpp`, `frame_encoder.cpp`; `ViewFilter` until B2 deletes it | `rate_distortion --live`; one thread no slower |
| A2 | Publish bounds, areas and errors. Take the variances from `SourceTree`'s mean colors | `error_model` to `codec/encoder`; `region_encoder.cpp` | Against decoded slices, as the `regret` study does |
| A3 | Explicit upsampling depths in the decoder | `codec/decoder/upsampling_plan.h`, `codec/frame_units.cpp`, `web/wasm/decode_job.h` | `parallel_decode_test` |
| A4 | Version 3 of one tile: free tree, ids, heads. Keep `SlicePartition` for reading version 2 | `cut_planner` and `head_finder` to `codec/encoder`, replacing `slice_planner`; `codec/bitstream/frame_header.cpp`, a new `slice_tree.cpp`, `codec/decoder`, `formats/vxc_records.cpp`, `tests/codec/fixtures`, the fuzzer | Planning and heads take 2 to 5 ms: run them on the previous frame's nodes, off the critical path |
| A5 | Tiles: a box in `FrameParameters`; several tiles and the base layer in `FrameDecoder` | `tile_compositor.h` to `codec/decoder`; `codec/frame_encoder.h`, `frame_decoder.h` | The `tiles` study's ratios; any two plans give each cell one source |
| A6 | Delta form of geometry, and the tolerant filter | `codec/bitstream/geometry_stream.h`, `codec/octree/region.cpp`, `fusion/temporal_filter.cpp` | The `filters` study |

Version 3 freezes with the release that first writes it, so A4 to A6 belong in one release.

## B. Relay and selection
B1, B2, B4 and C3 are done, with the differences that [slice-selection](slice-selection.md) lists. So are B3 for tiles, C1 and C4: see [tiles-to-viewers](tiles-to-viewers.md). C5, and slice order within one stream, are not.

| | Step | Files | Check |
|---|---|---|---|
| B1 | Build a `FrameOffer` for each frame, with smoothed costs and the fast form. Until A2, call `predict_slice_error` with fixed variances | `slice_selector` to `delivery/sender`; `delivery/frame_store.cpp` | Unit tests |
| B2 | Select by slice. `ByteBudget`, headroom and parity stay; they supply the three budgets. A change of rung costs one key form | `delivery/sender/viewer_sender.cpp`, `unit_selector.cpp`, `reference_tracker.cpp`; delete `level_selector` and `view_filter` | `band.toml`. On today's slices this alone gives 0.52 of the view error; without A1 it loses luma |
| B3 | Blocks in slice order, with tiles | `delivery/wire/block_header.cpp`, `delivery/sender/outgoing_block.cpp`, `delivery/receiver/block_assembler.cpp` | The wire fuzzer; `relay_benchmark` |
| B4 | Relay CPU: gather payloads without a serialized copy; let viewers without a pose and with similar budgets share a choice | `delivery/sender/outgoing_block.cpp`, `block_transmitter.cpp` | 1.25 times today's 1.4 ms for each viewer-second, of which the selector takes 0.1 to 0.4; the arena |
| B5 | Tiles in the store and on the backbone; `layer_limit` by tile | `delivery/frame_store.h`, `delivery/sender/backbone_sender.cpp`, `backbone/`, `protocol/node_messages.h`, `relay/relay_backbone.cpp` | A late tile delays nothing |

Shedding under overload limits layers today. It should become a limit on the bytes and the highest rung of a `FrameOffer`.

## C. Client, browser and harness
| | Step | Files | Check |
|---|---|---|---|
| C1 | Score frames with 64 slices, then with tiles; find a sample's slice from the tree | `harness/scenario/quality/slice_layout.cpp`, `view/`, `record/display_log.h`, `check/reference_checker.cpp` | Today's scores do not change |
| C2 | Decoder workers, as in [decode-threads](decode-threads.md#the-browser) | `web/src/worker`, `web/wasm/decoder_exports.cpp`, `web/src/render`, `web/src/player` | The checksum of one worker |
| C3 | Choose upsampling depths from the pose (after A3, B1). `FlashFilter` and the late-frame rule should count weight, not layers | `delivery/playout_buffer.cpp`, `delivery/receiver/flash_filter.cpp`, `client/viewer_client.cpp` | Screenshots after a head turn |
| C4 | Tiles in playout and in the display gate; a frame never waits for a tile beyond its playout time | `delivery/playout_buffer.cpp`, `client/display_gate.cpp` | P1 for each tile |
| C5 | Decode slices as they arrive; skip hidden cells before upsampling | `client/native/viewer.cpp`, after A5 `codec/decoder` | Not prototyped |

## D. Encoders, rigs and archive
| | Step | Files | Check |
|---|---|---|---|
| D1 | Allow upsampling of a base layer from subsampled images, and find out whether that is why 24 performers break P5 | `codec/encoder/ladder_plan.cpp` (`find_surface_level`; land before A1), `encoder/capture_encoder.cpp` | The `base` study; 24 performers on real processes |
| D2 | A box in `RigSubscribe`; rigs send only its samples | `rig/rig_messages.cpp`, `rig_server.cpp`, `rig_subscriber.cpp`, a new `rig/image_cropping.cpp` | A rig unprojects each sample once for all boxes |
| D3 | `TilePlan`: tile count from measured speed, assignment from the pool, spares | A new `encoder/tile_planner.cpp`, `cluster/topology.cpp`, a new `protocol/tile_messages.h` | The `tracking` study; a scene cut |
| D4 | An encoder runs a tile; the base encoders run subsampled images, with 96 mm cells if 64 do not fit (after A5, B5) | `encoder/encoder_node.cpp`, `capture_pipeline.cpp`, `effort_controller.cpp`, `harness/simulator/roles/encoder_process.cpp` | `ensemble_small.toml`; the time table |
| D5 | Tiles in spools, segments and replay | `archive/segment.h`, `segment_merger.cpp`, `segment_cutter.cpp`, `spool/`, `replay/` | P4; stored data of every release opens |

D1 to D4 are done; see [tile-planning](tile-planning.md). So are B5 and D5; see [tile-path](tile-path.md).

D is the longest track. Whoever finishes A or C first takes D5. Keeping the set in `calibrate --empty`, the operator's priority boxes and
`voxcast up`'s options are independent of all four.
