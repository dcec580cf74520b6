skein_library(view CONTROL skein_client)
skein_embed(skein_view view_assets "${CMAKE_CURRENT_SOURCE_DIR}/web")
