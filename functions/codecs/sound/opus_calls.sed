# Has Opus call the kernels in this folder where it has no way to override its own loops.

/^ /{
  s/\bhaar1\(/sum_and_differ(/
  s/\bcelt_fir5\(/filter_by_five(/
  s/\bl1_metric\(/biased_sum_of_sizes(/
}
/^static int transient_analysis\(/,/^}/ {
  /^      for \(i=0;i<len;i\+\+\)/,/^      }/c high_pass_for_transients(in + c * len, tmp, len);
  /^      for \(i=0;i<len2;i\+\+\)/,/^      }/c mean = mask_forwards(tmp, len2, forward_decay);
  /^      for \(i=len2-1;/,/^      }/c maxE = mask_backwards(tmp, len2, 0.125f);
}
