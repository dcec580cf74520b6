# An image with `ENTRYPOINT [""]` did not start

**Found by.** A model, in a check of applications in images.

**How it showed.** It failed with "skein: : No such file or directory".

**Cause.** The empty word was taken for the program. Dockerfiles use it to clear a base image's entry point.

**Fix.** An entry point of one empty word is none.

**Test.** `test_an_entry_point_of_one_empty_word_is_none` in `tests/system/test_images.py`.

**Cost.** None.
