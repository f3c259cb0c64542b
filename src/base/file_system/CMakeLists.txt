pkg_check_modules(mount REQUIRED IMPORTED_TARGET GLOBAL mount)
crossflow_add_module(file_system crossflow_crypto PkgConfig::mount Threads::Threads)
