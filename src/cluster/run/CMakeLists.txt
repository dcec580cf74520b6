skein_library(run CONTROL skein_engine skein_edge skein_mesh skein_protocol)
