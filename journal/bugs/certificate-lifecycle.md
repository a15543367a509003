# Certificates and keys were lost or misreported (ACCESS-4, 9, 12, OPERATOR-9, 14, 26)

- **Found by:** Independent testers (models) of access control and the operator's tools.
- **ACCESS-4:** The procedure for a new CA omitted `relay-issuer/` and the join tokens, and a relay never tried its token alone. `init` now replaces
  what belongs to no node, the procedure has a step for tokens, and a relay falls back to its token. Keeping the old tokens valid was
  rejected: a leaked one would outlive the CA. Both scripts pass, one with the new step added.
- **ACCESS-4 without that step:** No fix keeps the procedure's purpose, which is to exclude a leaked key. A relay that gets no new token holds only its key,
  certificate and old token, and so does whoever copied its disk. Control nodes receive the same requests from both, and must refuse the
  second. Nor can nodes refuse to drop the old CA while a relay still uses it, since that relay may be the intruder. `init` names the step, and a
  new token restores the relay even after the old CA is gone.
- **ACCESS-9:** A relay presented its expired certificate to renew it, and reported ready. It now uses its token, and is not ready meanwhile. The
  script passes.
- **ACCESS-12:** The dashboard took its token in clear text on any address. It now needs a certificate beyond loopback. The script passes.
- **OPERATOR-14:** `init` looked only for the public file, and replaced the private key. It now refuses. The script passes once it accepts that error.
- **OPERATOR-26:** The alarm read the file, although the relay had rejected it. It now reads the certificate that is served.
- **Tests:** test_control_commands.py, and `test_relay_enrolls_again_after_its_certificate_has_expired`.
