# A crack in the example rig's flag (CRACK-1)

- **Found by:** A whole test run, in `test_opengl_viewer_draws_a_closed_surface_where_it_belongs`. Alone, that test then failed 1 of 21 runs.
- **Symptom:** One column of pixels, 14 to 97 high, is black, at a different position each time. Most begin at the same row.
- **Wrong guess:** The example's quads overlap by only a twentieth of a voxel across a missing point, which is less than the perspective shift. With quads of 2.5 edges (ce5f75bc), 7 of 192 runs still failed, so that is reverted.
- **Still open.** The frame probably lacks two adjacent columns of voxels. Whether fusion or the codec drops them, and since which commit, is not known. Wider quads would only hide it.
