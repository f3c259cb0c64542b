# A cursor could list a file that was resolved as lost

- **Found by:** a tester of the watches, a model, by reading; a test then reproduced it.
- **Symptom:** `list --cursor` printed and passed a file while the store answered the read of its unresolved marker with status 500.
- **Cause:** every error counted as "not lost".
- **Fix:** while the store is unavailable, the command prints nothing of that page and exits with 4, or retries with `--follow`. Other errors still list the file,
  because a tenant may lack access for good.
- **Cost:** such an outage delays the listing.
- **Test:** `test_cursor_passes_no_file_while_its_unresolved_marker_is_unavailable`.
