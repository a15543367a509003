# `ticket revoke` succeeded on a list without revoking it (T21-6, T20-3)

- **Found by:** An independent tester (a model) of the operator's tools, and another of the clients.
- **Symptom:** `ticket revoke "$(cat FILE)"` revoked none of three ids. With a byte order mark, an unquoted list missed the first.
- **Cause:** Any UTF-8 is an id, and only trailing line breaks were removed.
- **Fix:** Each line of an argument is a ticket or id, and a byte order mark is ignored.
- **Cost and limits:** An id with a line break, or a space, comma, semicolon or quote at either end, can be revoked only through its whole ticket. A line with
  only inner spaces or commas is one id, since a shop may issue such ids.
- **Test:** `test_each_line_of_a_saved_list_is_revoked` failed without the fix.
- **Joined files (T26-7):** A tester (a model) of this fix found that a later line kept its byte order mark. The test has such a line.
