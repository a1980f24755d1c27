# Certificate uploads restarted on a slow uplink

**Found by:** Two model testers, of certificates and of load.

**Symptom:** In `stress/slow_uplink_restarts_certificate`, an owner on 0.5 Mbit/s sent 4.7 MB for 2.5 MB of certificates, and became overdue.

**Cause:** Five uploads ran at once, each had 1 s for each 32 KiB, and a retry started at offset 0.

**Fix:** An upload has an identifier, and the certifier returns its offset, through either coordinator. Only each part has a timeout, and parts shrink to 2 KiB on a slow link.
The coordinators take turns every 5 s, so that neither can stall it. The owner does not prove a listing again while its upload continues.

**Tests:** `interrupted_uploads_resume_without_repeating_a_byte`, `upload_resumes_through_either_coordinator_despite_replayed_parts`,
`listing_is_not_proved_again_while_its_upload_continues`.

**Cost:** Two round trips every 5 s of an upload. The script's owner now sends 2.5 to 2.6 MB, and is in time at 0.3 Mbit/s too.
