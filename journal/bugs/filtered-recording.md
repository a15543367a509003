# PLY recordings were filtered over time

FILE-4; found by an independent tester (a model) of the codec and files.

- **Symptom.** A slowly moving surface of an integer PLY recording was archived with up to 12% of its voxels misplaced.
- **Cause.** Fusion passed finished point clouds through the temporal filter, which repeats a block that mostly matches.
- **Fix.** A brick with finished samples bypasses the filter. That also covers rebroadcasts.
- **Cost and limits.** A noisy PLY recording of a scene at rest takes more bytes, as do camera surfaces in the same brick.
- **Test.** `ImageSourceTest.SlowlyChangingPlyFramesAreNotFiltered`. The tester's script passes.
