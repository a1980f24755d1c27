# asyncpg dropped the time of a datetime

- **Found by:** a model tester of the clients, as a lead.
- **Symptom:** `service_date = $1` with noon counted that day's rows.
- **Cause:** the proxy described the parameter as `date`, for which asyncpg sends only the day.
- **Fix:** asyncpg, which alone quotes its `client_encoding`, is told `timestamp` unless the parameter has a cast. A time other than
  midnight is refused.
- **Test:** `test_asyncpg_datetime_keeps_its_time` failed before.
- **Cost:** `<= $1` with 23:59:59, and a midnight with a time zone, were right and now need `$1::DATE`. A codec that the client has
  registered for `date` no longer applies to such a parameter.
