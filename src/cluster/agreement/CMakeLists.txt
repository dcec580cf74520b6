skein_library(agreement CONTROL skein_verdict)
