# On virtual threads, the Java client deadlocked its server

**Found by:** A tester, which is a model.

**How it showed:** Tomcat on JDK 21 stopped answering within a minute.

**Cause:** Threads waited for a queue's lock inside monitors, and so kept every carrier from the thread whose turn it was.

**Fix:** The client has no monitors.

**Tests:** The Java client's check refuses `synchronized`. It runs on JDK 17, which cannot show the hang itself.
