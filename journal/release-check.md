# Checking release 0.3.0

A release promises that stored data opens whole, and that a program which follows the previous release's docs keeps working. The fixtures in
`tests/system/releases` covered the data. Nothing covered the programs or the documented names, and nobody had used the package outside the checkout.

## Against 0.2.0

Commit `d6630fb3` was built and run beside this version.

| Compared | Result |
|---|---|
| 271 subcommands and options, from `--help` | All remain |
| 345 JSON members and Prometheus series with their labels and types, from `status`, `watch`, `replay`, each role, the dashboard and `/relays.json` | All remain |
| A show that 0.2.0 recorded, exported before and after the upgrade of its directory | The same bytes. Its ticket plays, and its revocation holds |
| That export and a file of `encode`, decoded by both | The same PLY files |
| 0.2.0's scenario files and gate baseline; the members of both engines' reports | All load; all remain. `arena.toml` was not tried, for lack of its trace in that directory |
| Each name in a code span of 0.2.0's docs, searched in today's sources | Only `distribute.py --targets` and names of the unreleased wire are gone. The changelog has the step |

`test_released_programs.py` keeps each release's header, examples and binding. Building the old examples against the new header shows only source compatibility, so it
also compiles them against the old header, and compares every constant, offset and signature. Reading those files from git would fail in a shallow clone.

## As a new user

The package was installed in a minimal Debian 12 root, and the README, the runbook and the deployment page were followed there. That root has no systemd, so each
node was started with its unit's command and user.

| Found | Change |
|---|---|
| The package had no changelog, although the manual sends an upgrading user there | It has the README and the changelog |
| The demo records 30 GB an hour in three copies; the README said 15 | Corrected |
| `report` gave the show the id N and `replay` N + 1, since the command's second belongs to the previous recording. `replay export --show N` said only that nothing matched | The error names the next recording. Selecting by containment would take the previous show, also in `replay delete` |
| `watch` on a cluster of `init` failed with "cannot read demo.ticket" | It says how to get a ticket |
| `PATCH /stages/settings` answered with 0.0040000000000000001 | The shortest form, as in `GET /stages` |
| `--from` counts from the rehearsal in `replay` and `render`, but from the first on-air frame in `watch` | Documented, since 0.2.0's scripts rely on the former |

With only `scripts/packages-build.txt` installed, that root configures the build, builds the web assets with Debian's Node.js 18 (from `node_modules` that `npm ci` had installed outside it), and has every header and library that
the native build reads, apart from the optional OpenGL example's. `python3-numpy`, which `measure_costs.py fit` imports, was in no list.

## Known issues without a test

| Issue | Run again | Result |
|---|---|---|
| W3 | Simulated: the base layer alone, on links of 1.3 Mbit/s, one seed: 32 dancers on 7 x 7 m; 20 in skirts on 8 x 6 m; six in skirts at 90 fps | Every second has base quality, so these three cases left the row. The starved encoder's cases were not run again, and stay |
| O6 | Simulated: two encoders of four cores, with the primary at a quarter of its CPU use | Still true: 3.1 layers, and 10% good seconds |
| LIVE-2, LIVE-4 | Their scripts, once each, on real processes and two cores | The failover took up to 0.9 s. After the loss, viewers still had 2 to 4 s under 15 fps, so the row stays |

## Counts

Known issues are the rows of their tables. Expected failures are the uses of `VOXCAST_EXPECT_FAILURE` in single tests, plus the marked files and seeds of `scenario_runs_test.cpp`.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Known issues | 61 | 49 |
| Expected failures: single tests + the gate's | 53 + 23 | 29 + 7 |

0.2.0's own count of expected failures was 75, one less than this method gives. Most marks of single tests accepted any result, however bad. Each one with a number now also
asserts a bound near its measured value; the others check a condition with two outcomes.
