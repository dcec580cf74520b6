skein_library(api CONTROL skein_placement skein_record Boost::headers)
