# Leads on packaging and `up` that are no bugs

An independent tester (a model) of the operator's tools suspected these. They were checked by reading.

| Lead | Finding |
|---|---|
| The package does not apply 60-voxcast.conf | It applies at the next boot, and [Deployment](../../docs/deployment.md) gives the command for before that |
| `ProtectSystem=full` makes a relative data path read-only | Deployment sets `data_directory` to /var/lib/voxcast, which the unit creates |
| `up` with its original options refuses a directory of 6c8a6fd | That file spells out two defaults that have changed, so it does describe another cluster. The message names the file, nothing is lost, and `up` without options opens it (`test_upgrade.py`) |
