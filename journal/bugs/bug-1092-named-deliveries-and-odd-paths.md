# A named file outlasted its retention, and two destination paths were misread

- **Found by:** the tester of the clients, a model.
- **Symptom:** a file that was delivered by name stayed despite `--remove-after`. `--to link/..` ignored the link, and a path that is not
  UTF-8 needed `--again` for each file.
- **Cause:** the removal's cursor had passed the file. The path was normalized as text, and stored as JSON.
- **Fix:** a named file enters the queues of the retention. A link before `..` is resolved, and such a path is refused at the start.
- **Cost:** two records for each named file.
- **Tests:** `test_named_file_is_removed_although_the_retention_has_passed_it`, `test_parent_of_a_symbolic_link_is_that_of_its_target` and
  `test_directory_whose_path_is_not_utf8_is_refused`.
