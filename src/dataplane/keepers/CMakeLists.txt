skein_library(keepers skein_peers skein_users)
