# The player misbehaved in common three.js scenes (T31-3)

- **Found by:** An independent tester (a model) of the clients and connectors.
- **Symptom:** A `Raycaster` threw on a scaled player. Performers were hidden with a logarithmic depth buffer, and washed out under `EffectComposer`.
- **Cause:** The splats inherited `Points.raycast` without a position attribute, and their shaders assumed ordinary depth and sRGB output.
- **Fix:** Rays ignore the splats. The shaders include three.js's depth chunks, and convert colors for a linear target.
- **Cost and limits:** A logarithmic depth buffer disables the early depth test. `scene.clone()` throws on a player, which owns a session.
- **Test:** A test each in point_splats.spec.ts and player.spec.ts failed without the fix. The script's three cases pass.
