# The HTTP API

## The problem

A shop had to run the CLI with the operator's key to revoke a ticket, and the dashboard used three private routes.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Who serves it | `voxcast dashboard`, which has the operator's key, HTTPS and the polled status | Control nodes. A stage command is confirmed by the operator's side, against every relay, and works in part without etcd |
| Tokens | Random, with one file for each that holds its hash and scopes | JWTs signed with the operator's key. They cannot be listed, and revoking one would need the command log in the server |
| Names in requests | Query parameters | Path segments. A stage or ticket may be called `..`, which browsers and proxies remove from a path even when it is percent-encoded |
| A stage's settings | JSON converted to TOML, for the configuration's own reader | A second list of keys and ranges |
| OpenAPI | Version 3.0, written as a file and compiled into the server | 3.1, which can state scopes for a bearer token, but whose schema Debian's `openapi-specification` lacks. The scopes are in `x-scope` |

`test_api.py` validates the file against the OpenAPI schema, each request and response against the file, and each operation's scope, parameters and methods against the
server. It cannot find an operation that the server has on a path that the file lacks.

The old routes were in no released document, and are gone. The dashboard's read-only token gets no reports, since it hangs on wall displays.
