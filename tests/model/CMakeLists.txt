set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/store.pml)
lazuli_test(model.store COMMAND ${check} 0)
foreach(rule MAJORITY CONFIRM ECHO DENY_ONLY_WHEN_MERGED ADMIT_FROM_MAJORITY MERGED_ONLY_WHEN_WHOLE
             LIFE_AFTER_GAP)
  lazuli_test(model.store.without_${rule} COMMAND ${check} 1 NO_${rule})
endforeach()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/hand_over.pml)
lazuli_test(model.hand_over COMMAND ${check} 0)
foreach(rule REMOVALS_ON_MERGED GIVER_MERGED RETIRING ENDING_THE_BEQUEST)
  lazuli_test(model.hand_over.without_${rule} COMMAND ${check} 1 NO_${rule})
endforeach()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/epochs.pml)
lazuli_test(model.epochs COMMAND ${check} 0)
foreach(rule MEETING_ALL_THREE SINGLE_FOUNDER LIST_OF_FOUNDERS JOINING_ONLY_THE_SYNCED QUIET_ROUND)
  lazuli_test(model.epochs.without_${rule} COMMAND ${check} 1 NO_${rule})
endforeach()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/terms.pml)
lazuli_test(model.terms COMMAND ${check} 0)
foreach(rule TERMS NOTING_WHAT_PEERS_SYNCED WAITING_FOR_THE_NOTES)
  lazuli_test(model.terms.without_${rule} COMMAND ${check} 1 NO_${rule})
endforeach()

set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${CMAKE_CURRENT_SOURCE_DIR}/thunk.pml)
lazuli_test(model.thunk COMMAND ${check} 0)
foreach(rule VALUE_BEFORE_HEADER HEADER_BEFORE_VALUE COMPARE_AND_SWAP ASKING_THE_OWNER SECOND_LOOK
             RAISING_THE_LIMIT_FIRST WAITING_TO_BE_NOTICED)
  lazuli_test(model.thunk.without_${rule} COMMAND ${check} 1 NO_${rule})
endforeach()
