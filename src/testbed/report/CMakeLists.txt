find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js NO_CMAKE_FIND_ROOT_PATH REQUIRED)

# The page, with its style and scripts inlined, becomes one string constant.
function(read_asset variable path)
  file(READ ${path} contents)
  set(${variable} "${contents}" PARENT_SCOPE)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endfunction()

read_asset(chart_library ${CHART_JS})
read_asset(page assets/report.html)
read_asset(style assets/report.css)
foreach(script land format charts mesh page)
  read_asset(${script}_script assets/${script}.js)
endforeach()
string(CONFIGURE "${page}" page @ONLY)
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/testbed/report/page_template.inc
     CONTENT "R\"page(@page@)page\"" @ONLY)

crossflow_add_module(report crossflow_daemon_http crossflow_run_record crossflow_text nlohmann_json::nlohmann_json)
