# Arguments are misread

**Found by** the tester of the leads, a model. `send` omitted a file named `++`, the ID `[a,b]` became two, and `--domain ""` changed the whole fleet.

**Cause.** CLI11 has its own syntax for the first two, and converts an empty value to a default.

**Fix.** One filter for all commands hides both forms behind a NUL suffix, which no argument can contain, and refuses an empty value of a named option.
It also refuses `--option=`, for which CLI11 takes the next argument.

**Cost.** A script must omit an option that has no value.

**Test.** `test_arguments_are_literal` and `test_empty_option_value_is_refused` in `tests/system/test_send_integrity.py`.
