# Bug 125: A region stalls while two of three workers reach only the managers

A model that tested the core found it. The third replica was intact, but no quorum was lowered in 63 s.

**Cause.** A replica counted as alive if its worker answered the manager.

**Fix.** It no longer does if it lags a peer that is current, and at least as many subscribers as a majority of gateways report it silent.

**Cost.** The survivor counts alone in one more case, by a logged resolution. The isolated replicas are not moved.

**Test.** `IsolatedWorkersTest`.
