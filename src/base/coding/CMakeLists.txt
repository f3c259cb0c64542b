pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
crossflow_add_module(coding crossflow_base PkgConfig::isal)
