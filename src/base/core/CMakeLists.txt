crossflow_add_module(base fmt::fmt tl::expected)
