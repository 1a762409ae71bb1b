# Every incident, on the redesign

The seeds were named before any run: **7401** for the incidents, **7402** for `crowd`, **7403** for the other scenarios, and **7404** for the runs of the mended checks.
