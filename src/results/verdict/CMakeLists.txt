skein_library(verdict CONTROL skein_record TESTS_USE skein_merge)
