find_file(CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js NO_CMAKE_FIND_ROOT_PATH REQUIRED)

crossflow_embed_text(style assets/style.css)
crossflow_embed_text(script ${CHART_JS} assets/land.js assets/format.js assets/elements.js assets/table.js
                     assets/charts.js assets/mesh.js assets/stations.js assets/refresh.js assets/progress.js)

crossflow_add_module(pages_common crossflow_crypto crossflow_daemon_http crossflow_text)
