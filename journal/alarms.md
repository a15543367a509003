# Alarms

Only the Prometheus rules knew what counted as trouble, so the dashboard stayed green while archives could not write.

| Option | Verdict |
|---|---|
| Keep the PromQL rules, and repeat them in C++ | Two definitions drift apart |
| Each node derives its own alarms | A node cannot see that no encoder streams, or that it is down |
| One function over the cluster's status, exported by the dashboard server | Chosen. Prometheus then depends on that server, so a rule fires when it is missing |

Some alarms need rates. Sampling twice would have made `voxcast status` a second slower, so each node reports its own.
