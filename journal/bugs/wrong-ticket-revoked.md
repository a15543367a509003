# `ticket revoke` revoked another id (ACCESS-15)

- **Found by:** An independent tester (a model) of access control.
- **Symptom:** `ticket revoke "[ID]"` revoked `ID`, and `ticket revoke FILE` revoked the path. Both exited 0.
- **Cause:** CLI11 reads brackets as a list in every option that takes several values, including stage names and paths. A path is a valid id.
- **Fix:** Brackets are escaped for all commands. An argument that names a file is refused.
- **Test:** `test_revoke_takes_brackets_literally_and_refuses_a_path`.
