# The promise check on 1ceb87d, before the fixes to wrong answers

The seeds were named before any run: **7301** for the check as it stood at 1ceb87d, **7302** for the new incidents on 1ceb87d, and **7303** for trials of the new incidents on work in progress.
**7311** is kept for the merged work, and **7312** for its repeat after the last fix.
