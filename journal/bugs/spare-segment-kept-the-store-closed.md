# A spare log file that held nothing kept a store closed
- **Found by:** the independent tests of assumptions and storage (cases assumptions/04 and storage/09; row 3.11).
- **How it showed:** after a failed write, ext4 refused to read a half-made segment until it was mounted again. One
  flipped bit in a spare's label gave "a segment of the log is missing".
- **Cause:** every opening read every log file, and needed an unbroken series of labels.
- **Fix:** a segment whose making fails is emptied at once. At an opening, a bad label with no frame behind it explains
  a gap if the later segments are empty. An unreadable file is emptied if a spare shows that the log never reached it.
  Other errors name the file. An unreadable file that may be the newest segment still keeps the store closed, since it
  may hold confirmed entries.
  The count of synced entries in `state` met the same fault, and is now dropped if it cannot be read.
- **Test:** `a_flipped_bit_in_the_label_of_a_spare_segment_is_harmless_and_any_other_is_named` and the three tests after
  it in crates/store/tests/store/damage.rs.
- **Cost:** None.
