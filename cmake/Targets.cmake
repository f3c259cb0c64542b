# Functions that declare modules, tests and benchmarks. Each takes every source file of the calling directory.

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Each packet counts the bits of several row masks. Without the instruction, each count is a library call.
  # The option applies to all targets, because Clang rejects a precompiled header with other target features.
  add_compile_options(-mpopcnt)
endif()

# Shortens a build from scratch. It is off because ccache does not cache the resulting objects, and GCC rejects a header
# that is shared between targets with different definitions. The Clang presets turn it on (journal/fuzzing.md).
option(CROSSFLOW_PRECOMPILE_HEADERS "Precompile the headers that most modules include" OFF)
if(CROSSFLOW_PRECOMPILE_HEADERS)
  file(CONFIGURE OUTPUT empty.cpp CONTENT "")
  add_library(common_headers OBJECT ${PROJECT_BINARY_DIR}/empty.cpp)
  target_link_libraries(common_headers PRIVATE fmt::fmt tl::expected)
  target_precompile_headers(common_headers PRIVATE <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory>
                            <mutex> <optional> <set> <span> <variant> <fmt/format.h> <tl/expected.hpp>)
endif()

function(crossflow_add_subdirectories parent_directory)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${parent_directory}/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# crossflow_add_module(NAME LIBRARY...) declares the static library crossflow_NAME.
# src/DIRECTORY/FILE.proto is included as "DIRECTORY/FILE.pb.h".
function(crossflow_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --cpp_out=lite:${generated_directory} ${schema}
      WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND sources ${stem}.cc)
  endforeach()
  add_library(crossflow_${name} STATIC ${sources})
  target_include_directories(crossflow_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(crossflow_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(crossflow_${name} PUBLIC ${ARGN} $<$<BOOL:${schemas}>:protobuf::libprotobuf-lite>)
  if(CROSSFLOW_PRECOMPILE_HEADERS)
    target_precompile_headers(crossflow_${name} REUSE_FROM common_headers)
  endif()
endfunction()

# crossflow_add_tests(NAME LIBRARY...) declares the GoogleTest executable NAME_tests, with the CTest label NAME.
function(crossflow_add_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()

# crossflow_add_benchmarks(NAME LIBRARY...) declares the Google Benchmark executable NAME_benchmarks.
function(crossflow_add_benchmarks name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_benchmarks ${sources})
  target_include_directories(${name}_benchmarks PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_benchmarks PRIVATE ${ARGN} benchmark::benchmark_main)
endfunction()
