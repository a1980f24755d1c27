# A disk thread inherited the niceness of the slow lane

- **Found by:** A model tester of the documented contracts
- **Symptom:** After a query at a pin, an `owner-disk` thread had niceness 7. It then also wrote the fast lane's query log, and synced loads.
- **Cause:** The pool started a thread from whichever thread sent it a job, and Linux copies the niceness of the creator.
- **Fix:** The pool starts all its threads at once, and keeps them. The other pools get jobs only from threads of normal priority.
- **Tests:** `disk_job_from_the_slow_lane_has_the_niceness_of_the_process`
- **Cost:** 16 idle threads in each owner process.
