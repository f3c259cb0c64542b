find_package(Boost 1.74 REQUIRED)
crossflow_add_module(daemon_http crossflow_daemon_runtime crossflow_tenant_access Boost::headers)
