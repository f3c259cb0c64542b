find_package(SQLite3 REQUIRED)
crossflow_add_module(spool_format_1 crossflow_spool SQLite::SQLite3)
