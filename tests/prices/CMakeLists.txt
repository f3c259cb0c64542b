crossflow_add_tests(prices crossflow_prices crossflow_fault_trials)
target_sources(prices_tests PRIVATE ../testbed/simulator/test_scenario.cpp)
