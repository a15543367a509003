# A frame record that was read could be written unreadably

**Found by** `segment_fuzzer`, after 1.2 million inputs.

**Cause.** The writer chose the layout without roles whenever every role had its default value, but that layout cannot omit a payload. Only a crafted
segment is known to reach that.

**Fix.** An omitted payload also selects the layout with roles. Records that were readable keep their bytes.

**Test.** `AFrameWithDefaultRolesAndAnOmittedLayerIsReadable`, which failed without the fix.
