# `Endpoint()` asked through the application's proxy

**Found by.** A model, in an independent check of 0.5.0's clients.

**How it showed.** With `http_proxy` in `env`, it got the link and notices of the proxy's endpoint.

**Cause.** urllib uses a proxy even for a loopback address.

**Fix.** The package uses none.

**Test.** `test_an_endpoint_asks_its_own_api_whatever_the_proxy`, in `tests/system/test_python_package.py`.
