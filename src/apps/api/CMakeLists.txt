skein_library(api skein_placement skein_record Boost::headers)
