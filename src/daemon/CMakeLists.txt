find_package(Boost 1.74 REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
crossflow_add_module(daemon crossflow_api crossflow_node crossflow_text Boost::headers PkgConfig::prometheus
                     Threads::Threads)
set_source_files_properties(daemon.cpp metrics.cpp
                            PROPERTIES COMPILE_DEFINITIONS CROSSFLOW_VERSION="${PROJECT_VERSION}")
