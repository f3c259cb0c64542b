# Replacing the destination stranded the staged copies

- **Found by:** the tester of the clients, a model, who ran `mv inbox batch; mkdir inbox` during a delivery.
- **Symptom:** 4 to 36 of 600 files needed `--again`, without any crash.
- **Cause:** the publication looked for its copy in the new directory, and took its absence for a possible publication.
- **Fix:** the process keeps the directory of each staged copy open, and renames the copy from there into the current one. If that is on
  another mount, it discards the copy and stages another.
- **Rejected option:** a publication in the old directory could follow the tenant's scan of it.
- **Still open:** a later process cannot find the old directory, which alone has the copy or its tombstone.
  `test_destination_is_replaced_after_an_interrupted_copy` is expected to fail.
- **A failed attempt:** an absent copy was staged again. Both open cases then passed, but `test_damaged_or_possibly_delivered_file_is_reported_and_not_copied` failed.
  If the first process has published its copy and
  the tenant has taken the file with the old directory, the store and the new directory are the same, so that repeats the file.
- **Cost:** the volume is busy, and cannot be unmounted, while the process has an unpublished copy there.
- **Test:** `test_destination_is_replaced_while_a_copy_is_staged`.
- **Also open:** a tenant with the delivery's user who deletes the previous directory also deletes its staged copies, which then need `--again`. A second process
  may have published such a copy, so staging it again could repeat it. `test_previous_destination_is_removed_with_a_staged_copy` is expected to fail.
