find_package(SQLite3 REQUIRED)
crossflow_add_module(sqlite crossflow_file_system SQLite::SQLite3)
