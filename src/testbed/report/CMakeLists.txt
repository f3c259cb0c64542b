crossflow_embed_text(page_template assets/report.html)
crossflow_embed_text(script assets/run.js assets/verdicts.js assets/comparison.js assets/timeline.js assets/tenants.js
                     assets/delays.js assets/frames.js assets/page.js)

crossflow_add_module(report crossflow_pages_common crossflow_run_record crossflow_text nlohmann_json::nlohmann_json)
