crossflow_embed_text(page assets/operations.html)
crossflow_embed_text(script assets/session.js assets/network.js assets/overview.js assets/tenants.js assets/usage.js
                     assets/files.js assets/commands.js assets/rollouts.js assets/page.js)

crossflow_add_module(pages_operations crossflow_operations crossflow_pages_common crossflow_publishing)
